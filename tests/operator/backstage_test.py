"""Holds the export for Backstage to the rules of its descriptor format."""

import json
import random
import unittest
from typing import Any

import yaml  # type: ignore[import]

from command_case import SHOP, CommandCase


def reference(entity: dict[str, Any]) -> str:
    return f"component:{entity['metadata']['namespace']}/{entity['metadata']['name']}"


class BackstageTest(CommandCase):
    def export(self, *options: str) -> dict[str, Any]:
        entities = yaml.safe_load_all(self.run_command("export", "--format=backstage", *options).stdout)
        return {entity["metadata"]["title"]: entity for entity in entities}

    def test_each_component_names_the_maps_gaps(self) -> None:
        for document in self.run_command("export", "--format=backstage", SHOP).stdout.split("---\n"):
            annotations = json.loads(document)["metadata"]["annotations"]
            self.assertIn("untested service", annotations["ripplemap.io/caveats"])

    def test_a_service_depends_on_what_it_calls_and_its_team_owns_it(self) -> None:
        entities = self.export(SHOP)
        self.assertEqual(entities["orders"]["apiVersion"], "backstage.io/v1alpha1")
        self.assertEqual(entities["orders"]["kind"], "Component")
        spec = {"type": "service", "lifecycle": "production", "owner": "group:default/pay"}
        callees = ["component:default/auth", "component:default/ledger"]
        self.assertEqual(entities["orders"]["spec"], {**spec, "dependsOn": callees})
        self.assertEqual(entities["reports"]["spec"]["dependsOn"], ["component:default/auth"])

    def test_an_owners_reference_is_kept_and_teams_stay_apart(self) -> None:
        labels = ["group:default/billing", "user:anna", "shop/carts", "R-D", "R&D", "R/D", "仓储组", "物流组"]
        services = [
            {"name": f"s{i}", "port": 80 + i, "hosts": ["h"], "labels": {"owner": label}}
            for i, label in enumerate(labels)
        ]
        catalog = {"hosts": [{"name": "h", "addresses": ["10.0.0.1"]}], "services": services}
        entities = self.export("--map", self.save("map.json", {"edges": [], "catalog": catalog}))
        owners = [entity["spec"]["owner"] for entity in entities.values()]
        kept = [labels[0], "user:default/anna", "group:shop/carts", "group:default/R-D"]
        self.assertEqual(owners[:4], kept)
        self.assertEqual(len(set(owners)), len(labels))

    def test_any_name_gets_a_valid_reference_of_its_own(self) -> None:
        draw = random.Random(1)
        names = ["404", "true", "Shop.EU/cart", "shop-eu/Cart", "x" * 70, "x" * 71]
        names = sorted({*names, *("".join(draw.choices("aA1-_./é:", k=4)) for _ in range(300))})
        edges = [{"from": a, "to": b, "kind": "calls"} for a, b in zip(names, names[1:], strict=False)]
        entities = self.export("--map", self.save("map.json", {"edges": edges}))
        self.assertEqual(len({reference(entity).lower() for entity in entities.values()}), len(names))
        for entity in entities.values():
            self.assertRegex(entity["metadata"]["name"], r"^(?=.{1,63}$)[a-zA-Z0-9]+([-_.][a-zA-Z0-9]+)*$")
            self.assertRegex(entity["metadata"]["namespace"], r"^(?=.{1,63}$)[a-z0-9]+(-[a-z0-9]+)*$")
        for edge in edges:
            self.assertEqual(entities[edge["from"]]["spec"]["dependsOn"], [reference(entities[edge["to"]])])


if __name__ == "__main__":
    unittest.main()
