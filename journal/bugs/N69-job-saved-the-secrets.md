# N69: a job could save the machine's secrets

The agent left `/etc/lockvault` out by an exclusion, and a named path is never excluded. So a tester's jobs for `/etc/lockvault/client.json`, as a path and as an image, saved the key.

The agent now refuses a path that leads into a secret folder, or through a link to a folder above one. An image of a whole disk holds whatever is on it, which is its purpose, so the manual says to run no agent on a node's host.

The test is `TestN69_NoJobSavesTheSecrets`.

**Cost.** None is known.
