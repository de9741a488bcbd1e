/** Evidence about a backup: drills, stranded writes, and waiting for a saved cut. */
package io.crosscut.audit;
