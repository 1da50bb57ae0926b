# B2613. The container's image could not be built

- **Found by** a model's review of operations.
- **How it showed.** The program includes `presets/omop/schema.sql`, which the image's sources lacked.
- **Cause.** `.dockerignore` lists what is let in, and nothing compared that list with the sources.
- **Fix.** It lets `presets` in. No image was built to confirm that.
- **Test.** `the_image_is_built_from_every_file_that_the_sources_include`.
