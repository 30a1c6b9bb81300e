# Leads on the S3 endpoint

| Lead | Verdict | Why |
| --- | --- | --- |
| A copy ignores the tag `lockvault=once`, and a wrong checksum. | Shown and fixed | F51 |
| At a presigned URL, the hash of an XML body is not checked. | Shown and fixed | F51 |
| A new endpoint in front of nodes of 0.6.0 gives 409 for a bucket that exists. | Shown and fixed | F51 |
| An open upload outlives its bucket. | Shown and fixed | F52 |
| A repeated completion of a version from below level 3 places its lifted hold again. | No wrong answer | Such a version does not record whether its first try got as far as the hold. The repeat asks for the hold, and its 200 says that it stands. |
| Multipart answers change a control character in the key that they echo. | No loss | An upload is found by its key and its ID together, so a client that used the echo would get `NoSuchUpload`. A character reference would instead break every client with a strict parser. |
| rclone's `--s3-use-presigned-request` gets 400. | rclone's fault | Version 1.60 sends `Content-Length` twice. Without the second, the same uploads work. |
| With versioning suspended and two locked versions beneath the current one, the delete that a case asks for gets 403. | As documented, by reading | With versioning suspended a delete must erase the null version, so a lock on that refuses it (`findErasable`). Nothing changes. The manual now says to enable versioning for that delete. |
| Erasing a version with 10,000 hidden parts may outlast a call. | No wrong answer, by reading | The parts go first, each by a logged change, and the version's erasure is logged only after the last (`PrepareErasure`). A call that runs out acknowledges nothing, and a repeat goes on with the parts that are left. It was not run at that size. |
| A copy with a wrong `Content-MD5` gets 200. | No wrong answer | That header describes a request's body. A copy takes nothing from one, so no stored byte depends on it. |
