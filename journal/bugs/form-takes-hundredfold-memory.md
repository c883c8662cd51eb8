# A form within the limit took over 100 times its size

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Three forms of 15 MiB of `a&a&a&…` grew a controller by 2 GiB before it answered any.

**Cause.** The limit was on bytes, but the cost is for each parameter.

**Fix.** A form may have 200,000 parameters, which leaves room for every service of the largest map and a reviewed list beside them. The parser stops there.

**What is left.** One parameter can still take more than its size. The worst of ten that we tried was a listing of `a;a;a;…`, at 32 times. A limit on its words would also refuse long listings on the command line, so there is none.

**Test.** `ServerTest.OnlyAReaderMayPostALongPerimeter`.
