/**
 * Joins the player to the browser viewer's page. TeaVM compiles it, with all that it reaches, to
 * JavaScript. The page's {@code core.d.ts} gives the same interface in the page's types.
 */
@NullMarked
package com.lumendome.webcore;

import org.jspecify.annotations.NullMarked;
