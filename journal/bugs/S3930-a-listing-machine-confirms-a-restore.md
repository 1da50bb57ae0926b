# S3930 (open). After a restore, a machine that has only listed another machine's changes can bring withdrawn patients back

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** `batches` saves receipts for the changes of other machines (0429c7e4d). After a restore such a machine confirms or misadvises.
