# The API's description lacks one operation and one status

State: fixed

**Found by** a comparison of the manual's pages (a model).

**How it showed.** docs/api.md says that `openapi.json` describes every path and answer. It has no POST for `/api/v1/perimeter`, and its list of failures lacks 431.

**Cause.** `DescribeAsOpenApi` gives each route one method, and the list of failures is a fixed text.

**Fix.** A route that takes a form gets a second operation. The list of failures now has 307, 405, 413, 431 and 500 too.

**Test.** `ServerTest.TheDescriptionHasEveryMethodThatAPathTakesAndTheStatusOfALongAddress`.
