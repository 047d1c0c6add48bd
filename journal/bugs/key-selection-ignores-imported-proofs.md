# A validator that was stopped during its key replacement ignored `epochs.json`

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**How it showed.** After the permitted deletion of `validator.key`, the validator did not start, even with a current `epochs.json`. Without the deletion,
`validator join --config --keep-validator-key` announced the replaced key, also with `--epochs`. `propose` refused that announcement.

**Cause.** Both chose the key by the proofs in `keys/epochs/` alone, which only a running validator extends.

**Fix.** Both also use the imported proofs, and the command those of `--epochs`. Without any proof, the error names the file to supply. The validator does not
guess a stored key, which may belong to a change that never completed.

**Tests.** `ValidatorConfigTest.needsNoReplacedValidatorKey` and `JoinCommandTest`, which failed without the fix.

**Cost.** None.
