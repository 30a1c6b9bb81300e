# Leads on the S3 endpoint

| Lead | Verdict | Why |
| --- | --- | --- |
| A copy ignores the tag `lockvault=once`, and a wrong checksum. | Shown and fixed | F51 |
| At a presigned URL, the hash of an XML body is not checked. | Shown and fixed | F51 |
| A new endpoint in front of nodes of 0.6.0 gives 409 for a bucket that exists. | Shown and fixed | F51 |
| An open upload outlives its bucket. | Shown and fixed | F52 |
| A repeated completion of a version from below level 3 places its lifted hold again. | No wrong answer | Such a version does not record whether its first try got as far as the hold. The repeat asks for the hold, and its 200 says that it stands. |
| Multipart answers change a control character in the key that they echo. | No loss | An upload is found by its key and its ID together, so a client that used the echo would get `NoSuchUpload`. A character reference would instead break every client with a strict parser. |
