# G9: Right S3 requests were refused, and a refusal never arrived

Fixed.

**Found by** testers of the S3 endpoint and of the connectors (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A lock until this date in seven years got 403, in three years of four. | A date was measured in real days, and the limit is in mean years. | Whole calendar years count as mean ones. |
| An empty bucket with a quota of 50 MiB took the parts of 40 MiB, and refused their completion. | The parts and the object were both charged. | From level 3 a part's record names its upload, and the quota allows for what is charged twice. |
| The AWS CLI reported a TLS error in place of `QuotaExceeded`. | The endpoint closed the connection while the body was still coming. | It stops writing, and reads on until the client falls silent. |

The first fix credited only the completion itself, with no new record. Reading it again showed that of two uploads which end together,
the second would still find the first charged twice.

**Cost.** A part's record names its upload, from level 3. A bucket may pass its quota by the parts of a completed upload until they are dropped, and the endpoint reads a refused body on. The time was not measured.

**Tests.** `TestG9_ALockMayLastUntilThisDateInSevenYears`, and the steps `G9` of `TestEndpoints`.
