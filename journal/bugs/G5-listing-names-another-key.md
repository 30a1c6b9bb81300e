# G5: A listing changed a key with a control character

Fixed.

**Found by** a tester of the S3 endpoint (a model). rclone copied a folder back with exit 0, and without the 20 files under a name with an escape character. With such a key at the end of a page, 500 other files were skipped.

**Cause.** Go's XML encoder writes U+FFFD for a character that XML 1.0 cannot carry. The listing then named a key that did not exist, and that sorted later.

**Fix.** The endpoint writes a character reference, as users' reports show that Amazon does. A strict parser fails, and rclone then asks again with `encoding-type=url`.
Debian's rclone took 55 and 93 s over the two scripts that way, so the manual's recipe now asks for that encoding from the start. A byte that is no UTF-8 is sent as it is.

Refusing such keys would not have helped those that 0.6.0 has stored. Refusing the listing with a 400 would have left rclone no way to go on.

**Cost.** A client with a strict XML parser cannot read such a listing unless it asks for URL encoding.

**Test.** The step `G5` of `TestEndpoints`.
