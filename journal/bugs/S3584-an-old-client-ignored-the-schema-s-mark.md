# S3584. An earlier client stored identifiers beside a newer one's tokens

**Found by** a model's test of the policy's fixes, before they were released.

**How it showed.** 30 patients of two hospitals counted as 60.

**Cause.** A fix of S3168 marked new schemas with an SQL comment, which kept a sensitive column the patient. The client of 6f922d06 ignored the comment, saw no patient, and hashed nothing.

**Fix.** That fix is undone. Such a schema is now refused, so all releases read every schema's patients alike.
