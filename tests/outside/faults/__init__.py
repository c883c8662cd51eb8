"""Each fault is a function of the lab that inflicts it and undoes it. Each module registers its own."""
from faults import agents, by_name, collectors, controllers, everywhere, settings, slowness
from faults.registry import FAULTS

__all__ = ["FAULTS", "agents", "by_name", "collectors", "controllers", "everywhere", "settings", "slowness"]
