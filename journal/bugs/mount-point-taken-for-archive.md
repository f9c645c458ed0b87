# Gateways archived into an empty mount point, and pruned

**Found by.** Model testers who wrote none of the product: `gateways/uploads_into_empty_mount_point`,
`environment/unmount_during_upload_hides_segments`.

**How it showed.** After a remount, payments of the outage were unprovable, and `replay` reported missing heights.

**Cause.** A store counted as the archive if it shared one span with those seen, and each listing was added to those before the comparison. One
segment from a new gateway, or from a round in progress, thus converted the mount point.

**Fix.** The archive has an `identity` object, which each gateway records. It is read before and after each listing, and before each upload of an
object, so no marker follows a part that went elsewhere. A new gateway cannot know better than to create an archive on the mount point. So the ID
starts with its time of creation, and that gateway adopts the older archive once that has all its spans.

**Cost.** One read per uploaded object, and two or three per listing. One new object and one new file, which 0.4.0 ignores.

**Test.** `uploads_of_a_new_gateway_do_not_turn_a_mount_point_into_the_archive`, `upload_stops_once_the_store_has_another_identity`.

**Wrong guesses and rejected options.** Adopting any store that lists all seen spans looked simpler. But on a young chain a new gateway imports and
uploads everything, so the mount point qualifies. An explicit command to create an archive would also cover a sole gateway that loses its disk during
an unmount; it would break every documented setup.
