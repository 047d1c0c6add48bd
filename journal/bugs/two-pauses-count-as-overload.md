# A TypeScript gateway reported `OVERLOADED` after two pauses

**Found by** an independent test.

**Symptom.** After two pauses of 12 s with one block between them, a gateway at 10 payments per second refused its whole backlog.

**Cause.** A gap between receipts counted as growth of the backlog for as long as the previous gap, which was a pause too.

**Fix.** A gap counts for at most 1.75 s, half of the threshold, as in Java.

**Test.** "takes two pauses with one block between them for no overload" in `gateway-credit.test.ts`.

**Cost.** If blocks are more than 1.75 s apart, this rule notices an overload a few blocks later.
