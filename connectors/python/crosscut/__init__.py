"""Dependency tracking for Crosscut. The modules postgres, kafka and s3 wrap the drivers."""

from crosscut.context import DependencyContext, get_current_context
from crosscut.tokens import DependencyToken, InvalidTokenError

__all__ = ["DependencyContext", "DependencyToken", "InvalidTokenError", "get_current_context"]
