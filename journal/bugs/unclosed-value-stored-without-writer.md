# A file that ended inside a JSON object was split, and its rerun failed

Independent model testers of `zorvane ingest` found both forms, in files that no visible process had open. An export that was cut after 10 MB had its first records stored again
once it was complete, because they then got a member that followed the array. The lines of a half-written object without indentation were stored separately, and the complete file was refused as edited.

- **Cause.** The command held an unclosed object back only for a visible writer, although the missing bracket alone shows that the file is incomplete.
- **Fix.** If it would split such an object into several events, it sends what precedes the object, names its line and `--assume-complete`, and exits with 1.
  A pipe cannot be read again, so its events are still stored. So is a fragment that becomes one message, which a rerun recognizes.
- **Cost.** A file that stays truncated needs the flag. An object whose lines an earlier run recorded is not refused.
- **Tried.** Refusing every unclosed object of several lines with a `{` at the start of one failed `TestExportAppendedToATruncatedOneIsStored`.
- **No fix possible.** `{"cart":[`, a newline and `{"sku":"a"}` are also a line that a crash cut and the next event, which must be stored (`TestTruncatedObjectChangesNoOtherLine`).
  That reading stays if nothing follows the second object and no member of the first starts a line. `truncated-multiline-object-blocks-rerun.py` shows it.
- **Test.** `TestLargeTruncatedExportIsNotSentWithoutAWriter`, `TestUnclosedMultilineObjectIsNotSentWithoutAWriter`, `TestUnclosedValueIsStoredFromAPipeOrWithAssumeComplete`.
