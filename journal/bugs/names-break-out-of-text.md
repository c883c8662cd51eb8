# A name could add Kubernetes policies, or spoil XML

State: fixed

**Found by** an independent tester of the clients (a model). A host's name with U+2028 ended a comment in the policies, and PyYAML read two more policies that admitted everyone. U+FFFF made GraphML
malformed, and U+009B reached the terminal through CSV, JSON and error messages.

**Cause.** The escaping knew control characters and direction marks only, and the formats with quoting of their own had none.

**Fix.** One function knows these characters, the line and paragraph separators, and the two that XML forbids. Comments, tables, DOT, GraphML, an answer's CSV, JSON, YAML and errors go through it.
In JSON and YAML the escape is the format's own, so the name reads back whole. yaml-cpp leaves U+2028 raw even between double quotes, so escaping comments alone would have left the annotation.

Refusing such names in the catalog was not enough: stored catalogs and programs' own names can have them. A catalog written as CSV keeps them raw, since CSV has no escapes and must read back.

**Tests.** `Rules.NoNameBreaksALineOfYaml`, `Printable.EscapesWhatBreaksALineOfYamlOrIsNotXml`.

**Cost.** One more pass over each JSON text.
