# The API's description lacks one operation and one status

State: open

**Found by** a comparison of the manual's pages (a model).

**How it showed.** docs/api.md says that `openapi.json` describes every path and answer. It has no POST for `/api/v1/perimeter`, and its list of failures lacks 431.

**Cause.** `DescribeAsOpenApi` gives each route one method, and the list of failures is a fixed text.

**Fix.** None has been tried.

**Test.** None.
