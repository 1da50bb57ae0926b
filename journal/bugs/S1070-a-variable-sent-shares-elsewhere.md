# S1070. An environment variable sent shares to another server

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, the server in `--store` got no request, and the other got all.

**Cause.** The S3 client began with every `AWS_*` variable that its library knows, and that one outranks the endpoint. Of the same kind: `AWS_PROXY_URL`, `HTTP_PROXY` and
`ALL_PROXY`; `AWS_VIRTUAL_HOSTED_STYLE_REQUEST`, which drops the bucket from the path, so that an object's first folder names the bucket; `AWS_ALLOW_INVALID_CERTIFICATES`; and redirects.

**Fix.** The address alone says where a request goes. `store/src/s3.rs` lists the variables that are read, so a new one in the library has no effect, and makes its own HTTP client,
with no proxy and no redirects. The two variables that moved the data are refused if they contradict the address: to ignore them would show an upgraded node an empty store. So is an address that lacks its bucket.

**Test.** `neither_a_variable_nor_a_redirect_sends_a_write_elsewhere`.
