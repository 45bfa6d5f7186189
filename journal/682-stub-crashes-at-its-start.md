# 682: The stub crashed at its start

Found by CI. In `TestRandomCrashesDuringRecovery` one of about 1,650 host starts failed with "start cirrus-egress: the stub closed its control socket".

## Cause

The kernel logged a segmentation fault at address 0 in the stub's interpreter, at `add rbx, 64`, which accesses no memory.
Two zero bytes decode as `add [rax], al`, which does fault there. The entry point had just copied the interpreter with `rep movsb` into zeroed memory that was already executable.
So the CPU probably executed the earlier zeros. This is an inference: x86 is specified to detect such a write.

## Change

The memory is mapped without `PROT_EXEC`, and becomes executable after the copy. A CPU fetches no code from a page that is not executable.

**The change is not proven.** The old stub failed 3 and 4 of 80,000 starts on the VM that showed the bug. That VM was gone when the change worked, and on the next one both stubs passed 560,000 of 560,000 starts.

## Wrong guesses

- A flipped bit in the payload.
- 344 further host starts showed nothing. A loop that kills and restarts at once did.
- The first version failed every start: it ended with `jmp rax`, and `mprotect` had replaced the address in `rax` with 0.

## Test and cost

`TestEveryHelperStarts` with `-helper-starts 80000`. Its default of 400 starts finds only a gross error. Each stub makes one more system call.
