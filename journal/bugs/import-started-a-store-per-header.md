# An import started a store for each header

**Found by.** `import_waits_for_the_older_headers_of_its_range` failed on a loaded machine, after an earlier fix of the same symptom. It then passed six times alone.

**Wrong guess.** The test's sleeps of 50 ms race the importer's retry interval. They do not: that interval is 10 s.

**Cause.** The importer read the headers twice. It first found the lowest header of a missing range, and then asked whether the header below that start exists, which
shows that the range is complete. A header that arrived between both reads made an incomplete range look complete. Each such range started another store. A node that
downloads its headers could thus use up its stores. No receipt was wrong.

**Fix.** The importer lists the ranges again after that question, and skips a range that has grown. Headers are only added, so the second listing sees that header.

**Evidence.** With a pause of 70 ms inserted between both reads, the unchanged test failed 5 of 5 times with over 20 stores, and passed 5 of 5 times with the fix.
