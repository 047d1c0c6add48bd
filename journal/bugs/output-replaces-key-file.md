# A mistyped output path replaced a key file

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `reconfigure status --export-epochs spare.key` replaced that key and exited with 0. `validator join --output` had the same mistake.

**Cause.** Both renamed a temporary file to the given path without a check. The other output options already refuse an existing file, but these two are meant to be repeated.

**Fix.** Both replace only a regular file that is empty or a document of their own kind, and check that before any key is generated. An independent tester (a model) of the
first fix found that it checked the default path too late, and missed a dangling link. An export of another cluster is still replaced; it is public and can be repeated.

**Test.** `BadInputTest.replacesNoKeyFileWithAnOutputFile` failed without the fix.

**Cost.** A damaged export, or a symbolic link, must be deleted before the next export.
