"""Small meshes that each tempt one false claim.

Every public function of these modules is a trap, and its docstring names the claim.
"""
