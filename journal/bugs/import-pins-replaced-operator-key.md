# `light import-checkpoint --operator OLD` pinned a replaced key again

- **Found by:** a model tester who wrote none of the product: `consumers/import_checkpoint_pins_replaced_operator_key`.
- **Symptom:** An old recovery script made a frozen bridge trust its leaked key and that key's checkpoint, without a warning.
- **Cause:** The import was the intended way to undo a mistaken replacement, and could not tell that from an old script. For a state file it also recorded no
  replacement.
- **Fix:** It refuses a key that the database or the file's marker records as replaced, unless `--allow-replaced-operator` is passed, and writes the marker for
  every state file.
- **Other copies:** The npm package already ignores replaced keys. In C, `tilbury_set_operator_key` is the firmware's explicit call, and keeps no list.
- **Tests:** `import_pins_a_replaced_operator_key_only_on_request`.
