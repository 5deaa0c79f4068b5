/**
 * What viewers got: one record for each viewing, and metrics by site and show. None of it runs on
 * the site's thread.
 */
@NullMarked
package com.lumendome.edge.viewings;

import org.jspecify.annotations.NullMarked;
