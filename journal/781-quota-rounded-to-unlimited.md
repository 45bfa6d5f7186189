# 781: A tiny quota became unlimited

A tester ran `project set --max-cpu 0.0001` and got `unlimited`. The value was rounded to 0 millicores, which means no limit. A size below one byte had the same fault.

Both parsers now refuse a value that is not zero but rounds to it.

Test: `TestLimitThatRoundsToZeroIsRefused`.

Cost: none.
