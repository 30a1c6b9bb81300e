# F8: A restore to a disk that was not there made a folder

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** With the volume inactive, `restore latest /dev/vg/pacs --overwrite` exited 0, and left the image in memory under that name. QEMU's `nbd:unix:PATH` became a relative folder.

**Cause.** Whatever was no device and no NBD URI counted as a folder.

**Fix.** A restore makes no folder under `/dev`, and puts no image or stream into one there, but for `/dev/shm`. The check is in the restore itself, so recoveries and Go programs have it. A name that starts with `nbd:` is an address, in any case of letters, and is refused if it is no URI.

**Cost.** A folder whose name starts with `nbd:` needs `./` before it.

**Test.** `TestF8_ADiskThatIsNotThereBecomesNoFolder`.
