/**
 * An origin's refunds and reports. It keeps nothing, and asks the log, the sites and the stores.
 */
@NullMarked
package com.lumendome.storefront;

import org.jspecify.annotations.NullMarked;
